# `make demo` and `make test` each do all their set-up on a fresh Debian machine.

VENV := .venv
PYTHON := python3
BIN := $(VENV)/bin
BUILD_PACKAGES := python3-venv g++
DEMO_PACKAGES := $(BUILD_PACKAGES) iproute2 nftables
ENGINE_TEST_PACKAGES := $(BUILD_PACKAGES) cmake ninja-build g++-aarch64-linux-gnu qemu-user
# Some builds of Node.js include npm, and conflict with its package.
TEST_PACKAGES := $(DEMO_PACKAGES) $(ENGINE_TEST_PACKAGES) nginx-light nodejs chromium libnss3-tools $(if $(shell command -v npm),,npm)
PACKAGES := $(DEMO_PACKAGES)
TORCH := torch==2.13.0
TORCH_CPU_INDEX := https://download.pytorch.org/whl/cpu
# CUDA=1 takes PyTorch from PyPI, whose Linux build brings 2.7 GB of CUDA libraries that fedlap does not use.
CUDA :=

ENGINE_SOURCES := $(shell find engine/include engine/src engine/tests -type f)
ENGINE_BUILD := build/engine

.PHONY: demo test test-engine lint install

demo: install
	$(BIN)/fedlap demo

test:
	@$(MAKE) --no-print-directory install PACKAGES="$(TEST_PACKAGES)"
	$(BIN)/python -c "from fedlap.codec.warm_up import compile_kernels; compile_kernels()"
	@$(MAKE) --no-print-directory test-engine
	$(BIN)/pytest -q --numprocesses auto --dist worksteal

test-engine:
	@$(MAKE) --no-print-directory install PACKAGES="$(ENGINE_TEST_PACKAGES)"
	cmake -S engine -B $(ENGINE_BUILD)/sanitised -G Ninja -DFEDLAP_ENGINE_TESTS=ON -DFEDLAP_ENGINE_SANITISE=ON
	cmake -S engine -B $(ENGINE_BUILD)/aarch64 -G Ninja -DFEDLAP_ENGINE_TESTS=ON --toolchain cmake/aarch64-linux-gnu.cmake
	cmake --build $(ENGINE_BUILD)/sanitised
	cmake --build $(ENGINE_BUILD)/aarch64
	$(BIN)/python -m tests.engine.golden $(ENGINE_BUILD)/golden.bin
	$(ENGINE_BUILD)/sanitised/engine_tests $(ENGINE_BUILD)/golden.bin
	qemu-aarch64 -cpu max $(ENGINE_BUILD)/aarch64/engine_tests $(ENGINE_BUILD)/golden.bin i8mm dotprod portable

lint: $(VENV)/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/clang-format --dry-run --Werror $(ENGINE_SOURCES)
	$(BIN)/mypy
	$(BIN)/lint-imports

install:
	@scripts/install-packages $(PACKAGES)
	@$(MAKE) --no-print-directory $(VENV)/engine-installed

$(VENV)/installed: pyproject.toml
	test -x $(BIN)/pip || $(PYTHON) -m venv $(VENV)
ifeq ($(CUDA),1)
	$(BIN)/pip install --quiet $(TORCH)
else
	@$(BIN)/pip show --quiet torch 2>/dev/null \
		|| $(BIN)/pip install --quiet $(TORCH)+cpu 2>/dev/null \
		|| $(BIN)/pip install --quiet --index-url $(TORCH_CPU_INDEX) $(TORCH)+cpu \
		|| { echo "No CPU build of PyTorch is available. Add CUDA=1 to take PyPI's, with 2.7 GB of CUDA libraries."; exit 1; }
endif
	$(BIN)/pip install --quiet --editable ".[dev]"
	$(BIN)/python -m compileall -q src
	touch $@

$(VENV)/engine-installed: $(VENV)/installed $(ENGINE_SOURCES) $(wildcard engine/*.t* engine/python/*/*.py)
	$(BIN)/pip install --quiet ./engine
	touch $@
