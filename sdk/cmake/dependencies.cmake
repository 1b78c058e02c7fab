# The libraries of fedlap_core.
find_package(Threads REQUIRED)
find_package(nlohmann_json 3.11 REQUIRED)
target_link_libraries(fedlap_core PUBLIC Threads::Threads nlohmann_json::nlohmann_json)

# BoringSSL has the hashes, ciphers, signatures and HPKE. An app's build defines its target `crypto` first.
if(NOT TARGET crypto)
  find_path(BORINGSSL_INCLUDE_DIRECTORY openssl/is_boringssl.h PATH_SUFFIXES android REQUIRED)
  find_library(BORINGSSL_LIBRARY android/libcrypto.so REQUIRED)
  add_library(crypto UNKNOWN IMPORTED)
  set_target_properties(crypto PROPERTIES IMPORTED_LOCATION ${BORINGSSL_LIBRARY}
                                          INTERFACE_INCLUDE_DIRECTORIES ${BORINGSSL_INCLUDE_DIRECTORY})
endif()

# BLAKE3's authors publish C sources, which Debian ships only inside their Rust crate.
file(GLOB blake3_crates /usr/share/cargo/registry/blake3-*/c)
find_path(BLAKE3_SOURCE_DIRECTORY blake3_dispatch.c PATHS ${blake3_crates} REQUIRED)
set(blake3_sources blake3.c blake3_dispatch.c blake3_portable.c)
if(CMAKE_SYSTEM_PROCESSOR MATCHES "aarch64|arm64")
  list(APPEND blake3_sources blake3_neon.c)
else()
  enable_language(ASM)
  foreach(instruction_set sse2 sse41 avx2 avx512)
    list(APPEND blake3_sources blake3_${instruction_set}_x86-64_unix.S)
  endforeach()
endif()
list(TRANSFORM blake3_sources PREPEND ${BLAKE3_SOURCE_DIRECTORY}/)
add_library(fedlap_blake3 STATIC ${blake3_sources})
target_compile_options(fedlap_blake3 PRIVATE -w)
target_include_directories(fedlap_blake3 SYSTEM PUBLIC ${BLAKE3_SOURCE_DIRECTORY})

# utf8proc normalises the texts of the held-out split. An app's build defines its target first.
if(NOT TARGET utf8proc)
  find_library(UTF8PROC_LIBRARY libutf8proc.a REQUIRED)
  add_library(utf8proc UNKNOWN IMPORTED)
  set_target_properties(utf8proc PROPERTIES IMPORTED_LOCATION ${UTF8PROC_LIBRARY})
endif()

# zlib decompresses deltas. Android and iOS have it.
find_library(ZLIB_LIBRARY NAMES z libz.so.1 REQUIRED)

target_link_libraries(fedlap_core PUBLIC crypto PRIVATE fedlap_blake3 utf8proc ${ZLIB_LIBRARY})
