// libpq and the hub call Kerberos and LDAP, whose libraries load plug-ins and so cannot be linked statically.
// Here each first call fails, as it would with no credentials or no server, and the caller reports that.
#include <cstdint>
#include <string_view>

namespace {

constexpr uint32_t kUnavailable = 16U << 16;  // GSS_S_UNAVAILABLE of RFC 2744.
struct GssBuffer {
  size_t length;
  const void* value;
};

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)
extern "C" {

void* GSS_C_NT_HOSTBASED_SERVICE = nullptr;

uint32_t gss_display_status(uint32_t* /*minor*/, uint32_t /*status*/, int type, void* /*mechanism*/,
                            uint32_t* more, GssBuffer* text) {
  const std::string_view why =
      type == 1 ? "the static pgdiode has no Kerberos" : "use a password or a certificate";
  *more = 0;
  *text = {why.size(), why.data()};
  return 0;
}

#define RETURNS(value, name) \
  uintptr_t name() { return value; }
RETURNS(kUnavailable, gss_acquire_cred)
RETURNS(kUnavailable, gss_import_name)
RETURNS(kUnavailable, gss_init_sec_context)
RETURNS(kUnavailable, gss_unwrap)
RETURNS(kUnavailable, gss_wrap)
RETURNS(kUnavailable, gss_wrap_size_limit)
RETURNS(0, gss_delete_sec_context)
RETURNS(0, gss_release_buffer)
RETURNS(0, gss_release_cred)
RETURNS(0, gss_release_name)

const char* ldap_err2string(int /*error*/) { return "the static pgdiode has no LDAP"; }
int ldap_initialize() { return -12; }  // LDAP_NOT_SUPPORTED
RETURNS(0, ldap_init)
// With no handle from those two, nothing calls the others.
RETURNS(0, ber_memfree)
RETURNS(0, ldap_control_find)
RETURNS(0, ldap_control_free)
RETURNS(0, ldap_controls_free)
RETURNS(0, ldap_count_values_len)
RETURNS(0, ldap_create_page_control)
RETURNS(0, ldap_next_entry)
RETURNS(0, ldap_parse_pageresponse_control)
RETURNS(0, ldap_parse_result)
RETURNS(0, ldap_sasl_bind_s)
RETURNS(0, ldap_search_ext_s)
RETURNS(0, ldap_start_tls_s)
RETURNS(0, ldap_unbind_ext_s)
RETURNS(0, ldap_count_entries)
RETURNS(0, ldap_first_entry)
RETURNS(0, ldap_get_values_len)
RETURNS(0, ldap_msgfree)
RETURNS(0, ldap_result)
RETURNS(0, ldap_search_st)
RETURNS(0, ldap_set_option)
RETURNS(0, ldap_simple_bind)
RETURNS(0, ldap_unbind)
RETURNS(0, ldap_value_free_len)
}
// NOLINTEND(readability-identifier-naming)
