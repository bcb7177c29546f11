# Finds the headers of PostgreSQL's servers, for the libraries that run inside one. Sets PGDIODE_PG_MAJORS, and for
# each of those PGDIODE_PG<major>_INCLUDES.
set(PGDIODE_PG_BINS "$ENV{PGDIODE_PG_BINS}" CACHE STRING "PostgreSQL's bin directories besides Debian's, with colons")

function(pgdiode_find_server_headers)
  string(REPLACE ":" ";" bins "${PGDIODE_PG_BINS}")
  set(named)
  foreach(bin IN LISTS bins)
    execute_process(COMMAND ${bin}/pg_config --includedir-server OUTPUT_VARIABLE found OUTPUT_STRIP_TRAILING_WHITESPACE)
    if(NOT EXISTS "${found}/postgres.h")
      message(WARNING "No extension is built for ${bin}, since no pg_config there leads to a server's headers")
    endif()
    list(APPEND named ${found})
  endforeach()
  file(GLOB packaged CONFIGURE_DEPENDS /usr/include/postgresql/*/server /usr/pgsql-*/include/server)

  # Headers that were configured on an older C library ask for this one, which <locale.h> has since absorbed.
  set(missing ${PROJECT_BINARY_DIR}/server_headers)
  file(CONFIGURE OUTPUT ${missing}/xlocale.h CONTENT "#include <locale.h>\n")

  set(majors)
  foreach(headers IN LISTS named packaged)
    if(NOT EXISTS ${headers}/postgres.h)
      continue()
    endif()
    file(STRINGS ${headers}/pg_config.h major REGEX "define PG_MAJORVERSION_NUM")
    string(REGEX MATCH "[0-9]+" major "${major}")
    if(NOT major IN_LIST majors)
      list(APPEND majors ${major})
      set(PGDIODE_PG${major}_INCLUDES ${headers} ${missing} PARENT_SCOPE)
      set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${headers}/pg_config.h)
    endif()
  endforeach()
  set(PGDIODE_PG_MAJORS ${majors} PARENT_SCOPE)
endfunction()

pgdiode_find_server_headers()
