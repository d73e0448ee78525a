# Entry points for users and CI. CMakePresets.json defines the builds.

JOBS ?= $(shell nproc)
PYTHON := /usr/bin/python3
# Each integration test runs a whole cluster, but waits most of the time.
PYTEST := $(PYTHON) -m pytest --numprocesses $(shell echo $$(( $(JOBS) / 3 + 2 ))) tests/integration
CONFIGURE := cmake -DCLEAT_UNITY_BUILD=ON --preset
CTEST := ctest --parallel $(JOBS) --output-on-failure --no-tests=error --test-dir
CONCURRENTLY := --jobs --output-sync=target

.PHONY: build package test demo lint packages test-model test-fault test-reproductions test-unit \
	test-integration test-upgrade test-simulation test-asan test-tsan test-fuzz compile-tests \
	compile-baseline compile-asan compile-tsan

build: packages
	$(CONFIGURE) release
	cmake --build build --parallel $(JOBS) --target cleat_products

package: build
	cd build && cpack

demo: build
	$(PYTHON) -u tools/demo.py build/bin/cleat

# The first group occupies every core, and does not depend on real time. The second mostly waits.
test: compile-tests
	$(MAKE) $(CONCURRENTLY) lint test-model test-simulation test-fuzz compile-asan compile-tsan \
		compile-baseline
	$(MAKE) $(CONCURRENTLY) test-integration test-fault test-upgrade
	$(MAKE) test-unit test-reproductions test-asan test-tsan

packages:
	@tools/install_packages.sh

compile-tests: build
	cmake --build build --parallel $(JOBS)

compile-baseline: packages
	$(PYTHON) bench/upgrade.py --build-only

compile-asan compile-tsan: compile-%: packages
	$(CONFIGURE) $*
	cmake --build build-$* --parallel $(JOBS)

lint: build
	tools/lint.sh $(JOBS)

test-model: packages
	$(PYTHON) spec/check.py

test-unit: compile-tests
	$(CTEST) build

test-integration: compile-tests
	CLEAT_BUILD_DIRECTORY=build $(PYTEST)

test-fault: compile-tests
	tests/fault/run_short_check.sh

test-upgrade: build
	$(PYTHON) bench/upgrade.py --rate 300 --duration-s 180 --polling=false --log-size 256MiB

test-reproductions: compile-tests
	$(PYTHON) -m pytest tests/reproductions -rfEx --jobs=$(JOBS)

# The other tests with hooks run under the asan preset.
test-simulation: packages
	$(CONFIGURE) simulation
	cmake --build build-simulation --parallel $(JOBS) --target tests/simulation/all
	$(CTEST) build-simulation/tests/simulation

test-asan test-tsan: test-%: compile-%
	$(CTEST) build-$*
	CLEAT_BUILD_DIRECTORY=build-$* $(PYTEST) -m sanitizers

test-fuzz: packages
	$(CONFIGURE) fuzz
	cmake --build build-fuzz --parallel $(JOBS) --target fuzzers
	$(CTEST) build-fuzz -L fuzz
