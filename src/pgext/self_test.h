// The extension is compiled with one minor release's headers, and runs in any release of that major version.
// So at each start it checks what it assumes against the running server. Fast replay has a test of its own.
#pragma once

namespace pgdiode {

// Stops the server's start unless `holds`. `what` names the structure that is not as its header says.
void RequireLayout(bool holds, const char* what);

// Call as the extension loads.
void TestStaticLayouts();
// Call once shared memory is set up, before any buffer is used.
void TestBufferLayout();

}  // namespace pgdiode
