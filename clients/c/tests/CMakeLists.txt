option(JF_LIBFUZZER "Link the fuzz target with libFuzzer instead of the seeded driver" OFF)

set(vector_files ${repository}/docs/reference/sensor-test-vectors.json
    ${repository}/examples/firmware/training_vectors.json)
add_custom_command(
    OUTPUT vectors.h
    COMMAND ${JF_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/generate_vectors.py ${vector_files} vectors.h
    DEPENDS generate_vectors.py ${vector_files})

add_library(test_support STATIC check.c mock_farm.c mock_gateway.c vectors.h)
target_include_directories(test_support PUBLIC ../src ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(test_support PUBLIC -Wall -Wextra -Werror)
target_link_libraries(test_support PUBLIC joulefed_sensor joulefed_payloads m)

add_executable(fuzz fuzz_target.c)
target_link_libraries(fuzz test_support)
if(JF_LIBFUZZER)
    target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
    return()
endif()
target_sources(fuzz PRIVATE fuzz_driver.c)
add_test(NAME fuzz COMMAND fuzz)

foreach(name power_cuts rounds faults parsers vectors)
    add_executable(test_${name} test_${name}.c)
    target_link_libraries(test_${name} test_support)
    add_test(NAME ${name} COMMAND test_${name})
endforeach()
