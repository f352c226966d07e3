// Compiles the non-template part of fmt once. Debian has no static archive of it, and
// FMT_HEADER_ONLY would compile it again in every file, which doubles the build time.
#include <fmt/format-inl.h>

#include <locale>

// The instantiations that fmt's headers declare but do not define.
namespace fmt::detail {

template locale_ref::locale_ref(const std::locale&);
template std::locale locale_ref::get<std::locale>() const;
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template char decimal_point_impl<char>(locale_ref);
template dragonbox::decimal_fp<float> dragonbox::to_decimal(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal(double) noexcept;

}  // namespace fmt::detail
