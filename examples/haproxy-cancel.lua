-- For HAProxy. Ctrl-C comes on a connection of its own, and names its session by a key that HAProxy never saw.
-- So it goes to every mirror of that port. The others know no such key, and ignore it.
core.register_service("cancel", "tcp", function(applet)
    local request = applet:get_var("txn.cancel")
    local sockets = {}
    for _, server in pairs(core.backends[applet.sf:so_name()].servers) do
        local address = server:get_addr()
        if not sockets[address] then
            local socket = core.tcp()
            sockets[address] = socket
            socket:settimeout(1)
            if socket:connect(address) then
                socket:send(request)
            end
        end
    end
    -- The client waits until the mirrors have acted, so that its next query is not the one to be cancelled.
    for _, socket in pairs(sockets) do
        socket:receive(1)
        socket:close()
    end
end)
