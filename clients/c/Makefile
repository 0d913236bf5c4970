MBEDTLS_SOURCE_DIR ?= $(CURDIR)/build/mbedtls
FUZZ_SECONDS ?= 600

# The host links the system's Mbed TLS if there is one.
HOST_MBEDTLS := $(if $(wildcard /usr/include/mbedtls/ccm.h),,$(MBEDTLS_SOURCE_DIR))

# $(call build,DIRECTORY,CMAKE_OPTIONS)
build = cmake -S . -B build/$(1) --log-level=WARNING -DCMAKE_RULE_MESSAGES=OFF -DCMAKE_TARGET_MESSAGES=OFF $(2) \
	>/dev/null && MAKEFLAGS=--no-print-directory cmake --build build/$(1) --parallel 2

.PHONY: linux cortex-m4 test fuzz clean

linux: $(HOST_MBEDTLS)
	@$(call build,linux,-DCMAKE_BUILD_TYPE=RelWithDebInfo -DJF_MBEDTLS_SOURCE_DIR="$(HOST_MBEDTLS)")

cortex-m4: $(MBEDTLS_SOURCE_DIR)
	@$(call build,cortex-m4,-DCMAKE_BUILD_TYPE=MinSizeRel -DJF_MBEDTLS_SOURCE_DIR="$(MBEDTLS_SOURCE_DIR)" \
		--no-warn-unused-cli -DCMAKE_TOOLCHAIN_FILE=examples/cortex-m4/toolchain.cmake)

test: $(HOST_MBEDTLS)
	@$(call build,test,-DJF_BUILD_TESTS=ON -DCMAKE_C_FLAGS="-O1 -g" -DJF_MBEDTLS_SOURCE_DIR="$(HOST_MBEDTLS)")
	cd build/test && ctest --parallel 2 --output-on-failure

# Coverage-guided, with libFuzzer. It needs clang and libclang-rt-dev.
fuzz: $(HOST_MBEDTLS)
	@$(call build,fuzz,-DJF_BUILD_TESTS=ON -DJF_LIBFUZZER=ON -DCMAKE_C_COMPILER=clang \
		-DCMAKE_C_FLAGS="-O2 -g -fsanitize=fuzzer-no-link" -DJF_MBEDTLS_SOURCE_DIR="$(HOST_MBEDTLS)")
	mkdir -p build/fuzz/corpus
	cd build/fuzz && tests/fuzz corpus -max_total_time=$(FUZZ_SECONDS) -max_len=2048 -print_final_stats=1

$(CURDIR)/build/mbedtls:
	scripts/fetch_mbedtls.sh $@

clean:
	rm -rf build
