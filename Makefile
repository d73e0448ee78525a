# Entry points for users and CI. CMakePresets.json defines the builds.

JOBS ?= $(shell nproc)
PYTHON := /usr/bin/python3
# Each integration test runs a whole cluster, but waits most of the time.
PYTEST := $(PYTHON) -m pytest --numprocesses $(shell echo $$(( $(JOBS) / 3 + 2 ))) tests/integration
CONFIGURE := cmake -DCLEAT_UNITY_BUILD=ON --preset
TEST_PRESETS := simulation asan tsan fuzz

.NOTPARALLEL:
.PHONY: build package test demo lint packages test-model test-fault test-reproductions \
	test-unit test-integration $(TEST_PRESETS:%=test-%)

build: packages
	$(CONFIGURE) release
	cmake --build build --parallel $(JOBS) --target cleat_products

package: build
	cd build && cpack

demo: build
	$(PYTHON) -u tools/demo.py build/bin/cleat

test: lint test-unit test-integration test-fault test-reproductions test-model test-simulation \
	test-asan test-tsan test-fuzz

lint: build
	tools/lint.sh $(JOBS)

packages:
	@tools/install_packages.sh

test-model: packages
	$(PYTHON) spec/check.py

# $(call run_ctest,PRESET,DIRECTORY[,SUBDIRECTORY/])
define run_ctest
$(CONFIGURE) $(1)
cmake --build $(2) --parallel $(JOBS) --target $(3)all
ctest --test-dir $(2)/$(3) --parallel $(JOBS) --output-on-failure --no-tests=error
endef

test-unit: packages
	$(call run_ctest,release,build)

test-integration: build
	cmake --build build --parallel $(JOBS)
	CLEAT_BUILD_DIRECTORY=build $(PYTEST)

test-fault: build
	cmake --build build --parallel $(JOBS) --target cleat_history
	tests/fault/run_short_check.sh

test-reproductions: build
	cmake --build build --parallel $(JOBS) --target reproduction_programs
	$(PYTHON) -m pytest tests/reproductions -rfEx --jobs=$(JOBS)

# The other tests with hooks run under the asan preset.
test-simulation: packages
	$(call run_ctest,simulation,build-simulation,tests/simulation/)

test-asan test-tsan: test-%: packages
	$(call run_ctest,$*,build-$*)
	CLEAT_BUILD_DIRECTORY=build-$* $(PYTEST) -m sanitizers

test-fuzz: packages
	$(CONFIGURE) fuzz
	cmake --build build-fuzz --parallel $(JOBS) --target fuzzers
	ctest --test-dir build-fuzz --parallel $(JOBS) --output-on-failure --no-tests=error -L fuzz
