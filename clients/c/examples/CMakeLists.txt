add_executable(sensor common/application.c common/weather.c)
target_include_directories(sensor PRIVATE common)
target_compile_options(sensor PRIVATE ${warnings})
target_link_libraries(sensor PRIVATE joulefed_sensor)
set_target_properties(sensor PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

if(CMAKE_SYSTEM_PROCESSOR STREQUAL cortex-m4)
    target_sources(sensor PRIVATE cortex-m4/board.c cortex-m4/main.c)
    target_link_libraries(sensor PRIVATE mbedcrypto)
    target_link_options(sensor PRIVATE
        --oslib=semihost --crt0=hosted -DPICOLIBC_INTEGER_PRINTF_SCANF -T${CMAKE_CURRENT_SOURCE_DIR}/cortex-m4/memory.ld
        LINKER:--gc-sections LINKER:-Map=${PROJECT_BINARY_DIR}/sensor.map)
else()
    target_sources(sensor PRIVATE linux/main.c)
endif()
