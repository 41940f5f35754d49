#include "platform/child_process.h"

namespace weir {

ProcessResult run_process(ProcessOptions options, ByteView input) {
  const File input_file = File::create_in_memory("a process stream");
  const File output_file = File::create_in_memory("a process stream");
  input_file.write_at(0, input);
  options.input_descriptor = input_file.get_descriptor();
  if (options.output_descriptor < 0) {
    options.output_descriptor = output_file.get_descriptor();
  }
  const ProcessExit exit = ChildProcess(options).wait_for_exit();
  return {.exit = exit, .output = Bytes(MappedFile(output_file).get_data())};
}

}  // namespace weir
