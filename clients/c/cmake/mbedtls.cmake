# Provides the target `mbedcrypto`, unless the parent project already has it.
if(TARGET mbedcrypto)
    return()
endif()

if(JF_MBEDTLS_SOURCE_DIR)
    set(mbedtls_sources aes.c ccm.c cipher.c cipher_wrap.c constant_time.c hkdf.c md.c memory_buffer_alloc.c
        platform.c platform_util.c sha256.c)
    list(TRANSFORM mbedtls_sources PREPEND ${JF_MBEDTLS_SOURCE_DIR}/library/)
    add_library(mbedcrypto STATIC ${mbedtls_sources})
    target_include_directories(mbedcrypto SYSTEM PUBLIC ${JF_MBEDTLS_SOURCE_DIR}/include)
    target_compile_definitions(mbedcrypto PUBLIC MBEDTLS_CONFIG_FILE="${CMAKE_CURRENT_LIST_DIR}/mbedtls_config.h")
else()
    find_path(JF_MBEDTLS_INCLUDE_DIR mbedtls/ccm.h REQUIRED)
    find_library(JF_MBEDTLS_LIBRARY mbedcrypto REQUIRED)
    add_library(mbedcrypto UNKNOWN IMPORTED)
    set_target_properties(mbedcrypto PROPERTIES
        IMPORTED_LOCATION ${JF_MBEDTLS_LIBRARY} INTERFACE_INCLUDE_DIRECTORIES ${JF_MBEDTLS_INCLUDE_DIR})
endif()
