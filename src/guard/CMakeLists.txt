# With -g, the object has the type information that libbpf relocates.
add_custom_command(
  OUTPUT hooks.bpf.inc
  BYPRODUCTS hooks.bpf.o
  COMMAND ${CMAKE_C_COMPILER} --target=bpf -mcpu=v3 -ffreestanding -O2 -g -Wall -Werror
          -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE}
          -c ${CMAKE_CURRENT_SOURCE_DIR}/hooks.bpf.c -o hooks.bpf.o
  COMMAND xxd -include < hooks.bpf.o > hooks.bpf.inc
  DEPENDS hooks.bpf.c query.h)

add_executable(cleat-guard main.cc guard.cc hooks.bpf.inc)
target_include_directories(cleat-guard PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_link_libraries(cleat-guard PRIVATE cleat_base CLI11::CLI11 PkgConfig::bpf)
install(TARGETS cleat-guard)
