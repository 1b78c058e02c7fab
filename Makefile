# `make demo` and `make test` each do all their set-up on a fresh Debian machine.

VENV := .venv
PYTHON := python3
BIN := $(VENV)/bin
BUILD_PACKAGES := python3-venv g++
DEMO_PACKAGES := $(BUILD_PACKAGES) iproute2 nftables
# The native client's libraries that are not headers or sources alone. Its aarch64 builds need their arm64 packages.
SDK_BINARY_PACKAGES := android-libboringssl android-libboringssl-dev libutf8proc-dev zlib1g
SDK_TEST_PACKAGES := $(BUILD_PACKAGES) $(SDK_BINARY_PACKAGES) cmake ninja-build clang-19 libclang-rt-19-dev \
	g++-aarch64-linux-gnu qemu-user doctest-dev nlohmann-json3-dev librust-blake3-dev zlib1g-dev \
	default-jdk-headless kotlin libokhttp-java libandroid-json-java
# Some builds of Node.js include npm, and conflict with its package.
TEST_PACKAGES := $(DEMO_PACKAGES) $(SDK_TEST_PACKAGES) nginx-light nodejs chromium libnss3-tools $(if $(shell command -v npm),,npm)
PACKAGES := $(DEMO_PACKAGES)
TORCH := torch==2.13.0
TORCH_CPU_INDEX := https://download.pytorch.org/whl/cpu
# CUDA=1 takes PyTorch from PyPI, whose Linux build brings 2.7 GB of CUDA libraries that fedlap does not use.
CUDA :=

ENGINE_SOURCES := $(shell find engine/include engine/src engine/tests -type f)
SDK_SOURCES := $(shell find sdk -name '*.cpp' -o -name '*.h')
SDK_BUILD := build/sdk
SDK_PRESETS := gcc clang-sanitised gcc-aarch64 clang-aarch64
SDK_FIXTURES := $(basename $(notdir $(wildcard tests/sdk/fixtures/*.py)))
KOTLIN_SOURCES := $(wildcard sdk/kotlin/library/*.kt sdk/kotlin/command/*.kt sdk/kotlin/tests/*.kt)
KOTLIN_CLASS_PATH := /usr/share/java/okhttp.jar:/usr/share/java/okio.jar:/usr/share/java/com.android.json.jar
JVM_PACKAGE = $(shell dpkg-query --show --showformat='$${Depends}' default-jre-headless | grep -o 'openjdk-[0-9]*-jre-headless')
CORE_COUNT := $(shell nproc)

.PHONY: demo test test-sdk unpack-sdk-packages lint install

demo: install
	$(BIN)/fedlap demo

test:
	@$(MAKE) --no-print-directory install PACKAGES="$(TEST_PACKAGES)"
	$(BIN)/python -c "from fedlap.codec.warm_up import compile_kernels; compile_kernels()"
	@$(MAKE) --no-print-directory test-sdk
	$(BIN)/pytest -q --numprocesses auto --dist worksteal

test-sdk:
	@$(MAKE) --no-print-directory install PACKAGES="$(SDK_TEST_PACKAGES)"
	@$(MAKE) --no-print-directory --jobs --output-sync $(SDK_PRESETS:%=test-sdk-%)

test-sdk-%: build-sdk-% $(SDK_BUILD)/fedlap.jar $(SDK_FIXTURES:%=write-sdk-fixtures-%)
	ctest --test-dir $(SDK_BUILD)/$* --parallel $(CORE_COUNT) --output-on-failure --no-tests=error --timeout 900

$(SDK_BUILD)/fedlap.jar: $(KOTLIN_SOURCES)
	@mkdir -p $(@D)
	kotlinc -Werror -jvm-target 1.8 -include-runtime -classpath $(KOTLIN_CLASS_PATH) -d $@ $^

unpack-sdk-packages:
	scripts/unpack-arm64-packages $(SDK_BUILD)/arm64 $(SDK_BINARY_PACKAGES) $(JVM_PACKAGE)

build-sdk-gcc-aarch64 build-sdk-clang-aarch64: unpack-sdk-packages
build-sdk-%:
	cmake -S sdk --preset $* --no-warn-unused-cli >/dev/null
	cmake --build $(SDK_BUILD)/$* --parallel $(CORE_COUNT) -- --quiet

write-sdk-fixtures-%:
	$(BIN)/python -m tests.sdk.write_fixtures $(SDK_BUILD)/fixtures $*

lint: $(VENV)/installed
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/clang-format --dry-run --Werror $(ENGINE_SOURCES) $(SDK_SOURCES)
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
