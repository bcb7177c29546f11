// Notices the built-in functions that look into a type, wherever a statement calls them.
#pragma once

namespace pgdiode::hub {

void InstallTypeReaders();

// Whether the running statement has enum_range(), enum_first() or enum_last().
bool StatementListsLabels();

// Whether it has query_to_xml() or its like.
bool StatementWritesRowsAsXml();

}  // namespace pgdiode::hub
