#include "cli/allocator.h"
#include "cli/command.h"

int main(int argument_count, char** arguments) {
  cleat::DelayHeapDecommit();
  return cleat::RunCommandLine(argument_count, arguments);
}
