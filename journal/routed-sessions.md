# Routed sessions

People with corporate accounts needed a real session on one historian's mirror.
