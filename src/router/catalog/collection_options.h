#pragma once

// The options of create and collMod that query/validation/collection_options.h describes.

#include <string>

#include "router/context.h"

namespace waybill::router {

// Returns the BSON of those that the command has.
std::string read_collection_options(Arguments& arguments);

// Fails if the validator is invalid.
Task<Status> check_collection_options(Context& context, std::string options);

}  // namespace waybill::router
