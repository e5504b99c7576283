# Circuits that survive a connector's upgrade
