PYTHON ?= python3
export PATH := $(CURDIR)/.venv/bin:$(CURDIR)/.tools/bin:$(PATH)

.PHONY: demo test test-benchmarks test-c lint setup setup-test etcd mosquitto

demo: setup
	.venv/bin/joulefed demo $(DEMO_ARGS)

# Under PYTHONDONTWRITEBYTECODE, each of the tests' 600 processes would otherwise compile the package again.
test: lint test-c
	.venv/bin/python -m compileall -q src tests
	.venv/bin/pytest --numprocesses auto --dist loadfile --no-loadscope-reorder $(PYTEST_ARGS)

test-benchmarks: setup-test
	.venv/bin/pytest tests/test_benchmarks.py -m benchmark --dist worksteal --numprocesses auto --maxprocesses $$(env -u OMP_NUM_THREADS nproc) $(PYTEST_ARGS)

# Like the tests that need another program, these are skipped without it, except in CI.
test-c: setup-test
	@if [ -n "$$CI" ] || { command -v cmake && command -v cc && \
		{ [ -f /usr/include/mbedtls/ccm.h ] || command -v dpkg-source; }; } >/dev/null; then $(MAKE) -C clients/c test; \
	else echo "Skipped the tests of clients/c, which need CMake, a C compiler, and Mbed TLS or dpkg-dev"; fi

lint: setup-test
	.venv/bin/ruff check .
	.venv/bin/ruff format --check .
	.venv/bin/mypy

setup: .venv/installed etcd

setup-test: .venv/installed-test etcd mosquitto

etcd:
	@scripts/install_etcd.sh .tools

mosquitto:
	@scripts/install_mosquitto.sh .tools

.venv/bin/pip:
	$(PYTHON) -m venv .venv

.venv/installed: pyproject.toml | .venv/bin/pip
	.venv/bin/pip install --quiet --disable-pip-version-check --editable .
	@touch $@

.venv/installed-test: pyproject.toml | .venv/bin/pip
	.venv/bin/pip install --quiet --disable-pip-version-check --editable '.[test]'
	@touch $@ .venv/installed
