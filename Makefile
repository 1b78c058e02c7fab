# `make demo` and `make test` each do all their set-up on a fresh Debian machine.

VENV := .venv
PYTHON := python3
BIN := $(VENV)/bin
DEMO_PACKAGES := python3-venv iproute2 nftables
# Some builds of Node.js include npm, and conflict with its package.
TEST_PACKAGES := $(DEMO_PACKAGES) nginx-light nodejs chromium $(if $(shell command -v npm),,npm)
PACKAGES := $(DEMO_PACKAGES)
TORCH := torch==2.13.0
TORCH_CPU_INDEX := https://download.pytorch.org/whl/cpu
# CUDA=1 takes PyTorch from PyPI, whose Linux build brings 2.7 GB of CUDA libraries that fedlap does not use.
CUDA :=

.PHONY: demo test lint install

demo: install
	$(BIN)/fedlap demo

test:
	@$(MAKE) --no-print-directory install PACKAGES="$(TEST_PACKAGES)"
	$(BIN)/python -c "from fedlap.codec.warm_up import compile_kernels; compile_kernels()"
	$(BIN)/pytest -q --numprocesses auto --dist worksteal

lint: $(VENV)/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install:
	@scripts/install-packages $(PACKAGES)
	@$(MAKE) --no-print-directory $(VENV)/installed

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
