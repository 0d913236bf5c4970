cmake_minimum_required(VERSION 3.18)
project(joulefed_sensor C)

set(JF_MAX_GATEWAY_COUNT 4 CACHE STRING "The most gateways of a sensor, up to 16")
set(JF_MAX_CHANNEL_COUNT 8 CACHE STRING "The most values in a row of readings")
set(JF_CRYPTO mbedtls CACHE STRING "mbedtls, or none if the application implements joulefed/crypto.h")
set(JF_MBEDTLS_SOURCE_DIR "" CACHE PATH "Mbed TLS's source, to build instead of linking the system's library")
option(JF_BUILD_TESTS "Build the tests with sanitizers" OFF)

set(repository ${CMAKE_CURRENT_SOURCE_DIR}/../..)
find_program(JF_PYTHON python3 HINTS ${repository}/.venv/bin REQUIRED DOC "A Python that has zcbor 0.9")

set(CMAKE_C_STANDARD 99)
set(CMAKE_C_EXTENSIONS OFF)
if(CMAKE_C_COMPILER_ID MATCHES "GNU|Clang")
    set(warnings -Wall -Wextra -Wpedantic -Wshadow -Wconversion -Wdouble-promotion -Wvla)
    set(zcbor_options -fno-strict-aliasing) # It reads floats through integer pointers.
    add_compile_options(-ffunction-sections -fdata-sections)
endif()
if(JF_BUILD_TESTS)
    list(APPEND warnings -Werror)
    set(sanitizers -fsanitize=address,undefined,float-cast-overflow -fno-sanitize-recover=all)
    add_compile_options(${sanitizers})
    add_link_options(${sanitizers})
endif()

# zcbor generates the payloads' code from the protocol's CDDL, and copies its own sources beside it.
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
set(cddl ${repository}/docs/reference/sensor-protocol.cddl)
set(payload_sources messages_decode.c messages_encode.c zcbor_common.c zcbor_decode.c zcbor_encode.c)
list(TRANSFORM payload_sources PREPEND ${generated}/)
file(MAKE_DIRECTORY ${generated})
add_custom_command(
    OUTPUT ${payload_sources}
    COMMAND ${JF_PYTHON} -c "import zcbor; zcbor.main()" code --cddl ${cddl} --encode --decode --short-names
            --copy-sources --default-max-qty ${JF_MAX_GATEWAY_COUNT} --output-c ${generated}/messages.c
            --output-h ${generated}/messages.h --output-h-types ${generated}/messages_types.h
            --entry-types check-in-request check-in-reply airtime-request airtime-reply slice-request
            slice-reply readings-upload update-upload status-request job-status key-generation-hint
            hyperparameter-map
    DEPENDS ${cddl}
    VERBATIM)
add_library(joulefed_payloads STATIC ${payload_sources})
target_include_directories(joulefed_payloads SYSTEM PUBLIC ${generated})
target_compile_definitions(joulefed_payloads PUBLIC ZCBOR_CANONICAL)
target_compile_options(joulefed_payloads PRIVATE ${zcbor_options})
set_target_properties(joulefed_payloads PROPERTIES C_STANDARD 11)

add_library(joulefed_sensor STATIC
    src/bytes.c src/check_in.c src/coap.c src/disease_model.c src/exchange.c src/job.c src/oscore.c
    src/payloads.c src/readings.c src/schedule.c src/sensor.c src/storage.c src/training_job.c src/transfer.c)
target_include_directories(joulefed_sensor PUBLIC include)
target_compile_definitions(joulefed_sensor PUBLIC
    JF_MAX_GATEWAY_COUNT=${JF_MAX_GATEWAY_COUNT} JF_MAX_CHANNEL_COUNT=${JF_MAX_CHANNEL_COUNT})
target_compile_options(joulefed_sensor PRIVATE ${warnings})
target_link_libraries(joulefed_sensor PRIVATE joulefed_payloads m)

if(JF_CRYPTO STREQUAL mbedtls)
    target_sources(joulefed_sensor PRIVATE src/crypto_mbedtls.c)
    include(cmake/mbedtls.cmake)
    target_link_libraries(joulefed_sensor PRIVATE mbedcrypto)
elseif(NOT JF_CRYPTO STREQUAL none)
    message(FATAL_ERROR "JF_CRYPTO=${JF_CRYPTO}, expected mbedtls or none")
endif()

if(CMAKE_SOURCE_DIR STREQUAL PROJECT_SOURCE_DIR AND JF_CRYPTO STREQUAL mbedtls)
    add_subdirectory(examples)
endif()
if(JF_BUILD_TESTS)
    enable_testing()
    add_subdirectory(tests)
endif()
