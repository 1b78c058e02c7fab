# An app's build takes the target fedlap_engine with add_subdirectory. See docs/engine.md.
cmake_minimum_required(VERSION 3.22)
project(fedlap_engine LANGUAGES CXX)

option(FEDLAP_ENGINE_TESTS "Build the test program" OFF)
option(FEDLAP_ENGINE_SANITISE "Use the address and undefined-behaviour sanitisers" OFF)
option(FEDLAP_ENGINE_WARNINGS_AS_ERRORS "Fail on a compiler warning" ${PROJECT_IS_TOP_LEVEL})

set(CMAKE_CXX_STANDARD 17)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_definitions(_FILE_OFFSET_BITS=64)
add_compile_options(-Wall -Wextra -Wshadow)
if(FEDLAP_ENGINE_WARNINGS_AS_ERRORS)
  add_compile_options(-Werror)
endif()
if(FEDLAP_ENGINE_SANITISE)
  add_compile_options(-O1 -g1 -fsanitize=address,undefined -fno-sanitize-recover=all)
  add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-pass-failed>) # The checks prevent vectorisation.
  add_link_options(-fsanitize=address,undefined)
else()
  add_compile_options(-O3) # Also in an app's debug build: the kernels rely on inlining and vectorisation.
endif()

find_package(Threads REQUIRED)
file(GLOB sources CONFIGURE_DEPENDS src/*.cpp)
add_library(fedlap_engine ${sources})
target_include_directories(fedlap_engine PUBLIC include)
target_link_libraries(fedlap_engine PRIVATE Threads::Threads)

# Compiles the kernels with the flags that follow `name`. src/kernels.cpp selects among them at run time.
function(add_kernels name)
  set(target fedlap_kernels_${name})
  add_library(${target} OBJECT src/kernels/kernel_set.cpp)
  target_include_directories(${target} PRIVATE include src)
  target_compile_definitions(
    ${target} PRIVATE KERNELS_NAME="${name}" KERNELS_SYMBOL=${name}_kernels KERNELS_HEADER="dot_${name}.h")
  # Only inlined functions pass vectors, so their calling convention (psabi) does not matter.
  target_compile_options(
    ${target} PRIVATE -fopenmp-simd -fno-math-errno -fno-trapping-math -ffp-contract=fast -Wno-psabi ${ARGN})
  target_sources(fedlap_engine PRIVATE $<TARGET_OBJECTS:${target}>)
endfunction()

add_kernels(portable)
include(CheckCXXSymbolExists)
check_cxx_symbol_exists(__x86_64__ "" FEDLAP_ENGINE_IS_X86_64)
check_cxx_symbol_exists(__aarch64__ "" FEDLAP_ENGINE_IS_AARCH64)
if(FEDLAP_ENGINE_IS_X86_64)
  add_kernels(avx2 -mavx2 -mfma -mf16c)
  add_kernels(avx512_vnni -mavx512vnni -mavx512bw -mavx512vl -mavx512dq -mfma -mf16c -mprefer-vector-width=512)
elseif(FEDLAP_ENGINE_IS_AARCH64)
  add_kernels(dotprod -march=armv8.2-a+dotprod)
  add_kernels(i8mm -march=armv8.2-a+i8mm)
endif()

if(SKBUILD)
  set_target_properties(fedlap_engine PROPERTIES SUFFIX .so)
  install(TARGETS fedlap_engine LIBRARY DESTINATION fedlap_engine)
endif()

if(FEDLAP_ENGINE_TESTS)
  file(GLOB test_sources CONFIGURE_DEPENDS tests/*.cpp)
  add_executable(engine_tests ${test_sources})
  target_link_libraries(engine_tests PRIVATE fedlap_engine)
endif()
