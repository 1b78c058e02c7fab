# Each directory with test_*.cpp files becomes one program, DIRECTORY_tests, and each test case one CTest test.
find_package(doctest REQUIRED)
include(${doctest_DIR}/doctest.cmake)
cmake_path(GET PROJECT_SOURCE_DIR PARENT_PATH repository_directory)
set(fixture_directory ${repository_directory}/build/sdk/fixtures)

file(GLOB support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC .)
target_link_libraries(test_support PUBLIC fedlap_core doctest::doctest)
target_compile_definitions(
  test_support
  PUBLIC DOCTEST_CONFIG_SUPER_FAST_ASSERTS
  PRIVATE FIXTURE_DIRECTORY="${fixture_directory}" VECTOR_DIRECTORY="${repository_directory}/docs/vectors")

file(GLOB components CONFIGURE_DEPENDS */test_*.cpp)
list(TRANSFORM components REPLACE ".*/([^/]+)/[^/]+$" "\\1")
list(REMOVE_DUPLICATES components)
foreach(component ${components})
  file(GLOB test_sources CONFIGURE_DEPENDS ${component}/*.cpp)
  add_executable(${component}_tests ${test_sources})
  target_link_libraries(${component}_tests PRIVATE test_support)
  doctest_discover_tests(${component}_tests TEST_PREFIX "${component}: ")
endforeach()

# Under qemu, each processor must select its own kernels.
set(golden_file ${fixture_directory}/engine/golden.bin)
if(CMAKE_CROSSCOMPILING_EMULATOR)
  set(qemu ${CMAKE_CROSSCOMPILING_EMULATOR})
  add_test(NAME "engine: max" COMMAND ${qemu} $<TARGET_FILE:engine_tests> ${golden_file} i8mm dotprod portable)
  add_test(NAME "engine: cortex-a53" COMMAND ${qemu} -cpu cortex-a53 $<TARGET_FILE:engine_tests> ${golden_file} portable)
else()
  add_test(NAME engine COMMAND engine_tests ${golden_file})
endif()

if(NOT CMAKE_CROSSCOMPILING AND NOT FEDLAP_SDK_SANITISE)
  foreach(benchmark encoder train_round)
    add_executable(${benchmark} ../benchmarks/${benchmark}.cpp)
    target_link_libraries(${benchmark} PRIVATE fedlap_core)
  endforeach()
endif()

# The Kotlin command applies a delta through JNI, on this build's architecture. tests/sdk runs it in a job.
if(NOT FEDLAP_SDK_SANITISE)
  cmake_path(GET CMAKE_BINARY_DIR FILENAME preset)
  set(delta ${fixture_directory}/delta)
  add_test(NAME kotlin COMMAND sh -c "rm -f model.gguf && ${PROJECT_SOURCE_DIR}/kotlin/run-command ${preset} apply \
    ${delta}/base.gguf ${delta}/valid.delta model.gguf ${delta}/authorities.pem && cmp model.gguf ${delta}/model.gguf")
  add_test(NAME kotlin-library COMMAND ${PROJECT_SOURCE_DIR}/kotlin/run-command ${preset})
  set_tests_properties(kotlin-library PROPERTIES ENVIRONMENT FEDLAP_MAIN_CLASS=fedlap.tests.LibraryTestsKt)
  set_tests_properties(kotlin kotlin-library PROPERTIES FAIL_REGULAR_EXPRESSION "WARNING")
endif()
