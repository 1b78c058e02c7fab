# `make demo` and `make test` each do all their set-up on a fresh Debian machine.

VENV := .venv
BIN := $(VENV)/bin
SUDO := $(if $(filter 0,$(shell id -u)),,sudo)
DEMO_PACKAGES := python3-venv etcd-server iproute2 nftables
TEST_PACKAGES := $(DEMO_PACKAGES) nginx-light nodejs chromium
TORCH := torch==2.13.0

.PHONY: demo test lint install

demo:
	@$(MAKE) --no-print-directory install PACKAGES="$(DEMO_PACKAGES)"
	$(BIN)/fedlap demo

test:
	@$(MAKE) --no-print-directory install PACKAGES="$(TEST_PACKAGES)"
	$(BIN)/python -c "from fedlap.codec.warm_up import compile_kernels; compile_kernels()"
	$(BIN)/pytest -q --numprocesses logical --maxprocesses 4

lint: $(VENV)/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

install:
	@if command -v apt-get >/dev/null && ! dpkg -s $(PACKAGES) >/dev/null 2>&1; then \
		$(SUDO) apt-get update && $(SUDO) env DEBIAN_FRONTEND=noninteractive apt-get install -y $(PACKAGES); \
	fi
	@$(MAKE) --no-print-directory $(VENV)/installed

$(VENV)/installed: pyproject.toml
	python3 -m venv $(VENV)
	$(BIN)/pip install --quiet $(TORCH) --editable ".[dev]"
	touch $@
