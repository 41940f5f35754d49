#pragma once

#include "bench/engine/generator/shape.h"
#include "bench/engine/measure/samples.h"
#include "bench/engine/target/deployment.h"
#include "git/object_id.h"
#include "platform/file.h"

namespace weir::bench {

// Creates the bare repository `directory`, with one pack, and returns its counts and sizes. It
// appears only when it is complete. Throws conflict if `directory` exists, and limit_exceeded if
// the file system has too little free space.
Json generate_repository(const Shape& shape, git::HashAlgorithm algorithm, const Path& directory);

// Pushes the same objects and refs to the repository of `deployment`, with no file on this machine.
// Throws conflict unless that repository is absent or empty.
Json push_generated_repository(const Shape& shape, git::HashAlgorithm algorithm,
                               const Deployment& deployment);

}  // namespace weir::bench
