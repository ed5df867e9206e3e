# Confining the fallback modes
