package io.idgraph.simulator.run;

import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Hands what the nodes log to the simulation running on the same thread, since an error there is a finding. */
public final class NodeLogs implements SLF4JServiceProvider {
    static final ScopedValue<Observer> OBSERVER = ScopedValue.newInstance();

    @Override
    public ILoggerFactory getLoggerFactory() {
        return ObservedLogger::new;
    }

    @Override
    public IMarkerFactory getMarkerFactory() {
        return new BasicMarkerFactory();
    }

    @Override
    public MDCAdapter getMDCAdapter() {
        return new NOPMDCAdapter();
    }

    @Override
    public String getRequestedApiVersion() {
        return "2.0.99";
    }

    @Override
    public void initialize() {}

    private static final class ObservedLogger extends LegacyAbstractLogger {
        private static final long serialVersionUID = 1;

        ObservedLogger(String name) {
            this.name = name;
        }

        @Override
        public boolean isTraceEnabled() {
            return false;
        }

        @Override
        public boolean isDebugEnabled() {
            return false;
        }

        @Override
        public boolean isInfoEnabled() {
            return isOurs();
        }

        @Override
        public boolean isWarnEnabled() {
            return isOurs();
        }

        @Override
        public boolean isErrorEnabled() {
            return true;
        }

        private boolean isOurs() {
            return name.startsWith("io.idgraph.");
        }

        @Override
        protected String getFullyQualifiedCallerName() {
            return name;
        }

        @Override
        protected void handleNormalizedLoggingCall(
                Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable thrown) {
            if (OBSERVER.isBound()) {
                OBSERVER.get().logged(isOurs(), level, pattern, arguments, thrown);
            }
        }
    }
}
