#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "storage/values/catalog.h"

namespace waybill::storage {

// Returns the dictionary with which to write `values`, or null: the newest of `catalog`, or a new
// one from a sample of `values`.
//
// Files share dictionaries, because all of them stay in memory. One is replaced when its files have
// a quarter of all bytes, so that it follows the data.
std::shared_ptr<const Dictionary> choose_dictionary(ValueDirectory& directory,
                                                    const Catalog& catalog,
                                                    std::span<const std::string_view> values);

}  // namespace waybill::storage
