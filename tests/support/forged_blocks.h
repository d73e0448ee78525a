#pragma once

#include <string_view>

#include "support/simulated_drive.h"

namespace cleat {

// Replaces each image block that holds `contents` with `new_contents`, and makes its table entry
// match, as in the image of a replica with another history. Returns the number of those blocks.
size_t ForgeImageBlocks(SimulatedDrive& drive, std::string_view contents,
                        std::string_view new_contents);

}  // namespace cleat
